//! Keeps a dependency's own C interface out of the shared library.
//!
//! Rust exports every `no_mangle` function of every crate, and the S3 client turns on those of `crc-fast`.
//! The linker gives a symbol the narrowest visibility with which any object names it. Unlike its
//! `--exclude-libs`, that also holds after link-time optimisation.

macro_rules! hide {
    ($($name:ident)*) => {
        std::arch::global_asm!($(concat!(".hidden crc_fast_", stringify!($name))),*);
    };
}

hide! {
    checksum checksum_combine checksum_combine_with_params checksum_file
    checksum_file_with_params checksum_with_params clear_error crc32_iscsi crc32_iso_hdlc
    crc64_nvme digest_combine digest_finalize digest_finalize_reset digest_free
    digest_get_amount digest_get_state digest_new digest_new_with_init_state
    digest_new_with_params digest_reset digest_update error_message get_calculator_target
    get_custom_params get_last_error get_version
}
