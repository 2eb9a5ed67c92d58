fn main() {
    // Raise the number, here and in `install`, with any change that breaks a compiled program.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libchunkcast.so.0");
    // Its threads and their destructors must not be unloaded from under them by `dlclose`.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    println!("cargo::rerun-if-changed=build.rs");
}
