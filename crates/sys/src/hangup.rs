//! Ending a connection when its thread is killed, although another thread keeps the descriptor open.

use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use libc::{c_int, pid_t};

use crate::checked;

/// A child process that shuts a socket down if the thread that made this ends without dropping it.
///
/// It stands in for [`copy_descriptor_table`](crate::copy_descriptor_table) where that is forbidden.
pub struct HangupGuard(pid_t);

impl HangupGuard {
    pub fn start(socket: &impl AsRawFd) -> io::Result<HangupGuard> {
        let socket = socket.as_raw_fd();
        // SAFETY: the child makes only calls that are safe after a fork, with pointers to its own
        // stack, and never returns.
        unsafe {
            let (process, thread) = (libc::getpid(), libc::syscall(libc::SYS_gettid));
            let descriptors = libc::sysconf(libc::_SC_OPEN_MAX).min(1 << 16) as c_int;
            let child = libc::fork();
            if child != 0 {
                return checked(child).map(|_| HangupGuard(child));
            }
            let (mut signals, mut signal): (libc::sigset_t, c_int) = (mem::zeroed(), 0);
            libc::sigfillset(&mut signals);
            libc::sigprocmask(libc::SIG_SETMASK, &signals, ptr::null_mut());
            libc::sigemptyset(&mut signals);
            libc::sigaddset(&mut signals, libc::SIGUSR1);
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGUSR1 as libc::c_ulong);
            // Its copies would keep locks and other connections alive.
            for descriptor in (0..descriptors).filter(|&it| it != socket) {
                libc::close(descriptor);
            }
            if libc::syscall(libc::SYS_tgkill, process, thread, 0) == 0 {
                libc::sigwait(&signals, &mut signal);
            }
            libc::shutdown(socket, libc::SHUT_RDWR);
            libc::_exit(0)
        }
    }
}

impl Drop for HangupGuard {
    fn drop(&mut self) {
        // SAFETY: the only pointer is null, and the ID is that of a child that nothing else reaps.
        unsafe {
            libc::kill(self.0, libc::SIGKILL);
            libc::waitpid(self.0, ptr::null_mut(), 0);
        }
    }
}
