# An old folder with a former seat stayed silent

**Found by** an independent test of the log.

**How it showed.** After a power cut, one voter's disk was older than all present seats. The others waited for it, although it ran.

**Cause.** Its messages were for seats that no longer exist, and it dropped those for its own later seat.

**Fix.** A recovering voter that is asked in a later seat sets its folder aside. Its server then says that the seat is empty.

**Test.** `an_old_folder_gives_up_its_seat_when_its_server_is_awaited_in_a_later_one` in crates/consensus/src/replica/recovery.rs.
