// GCC 12 binds std::condition_variable::wait to GLIBCXX_3.4.30, which the libstdc++ of RHEL 9 lacks. The
// linker option --wrap redirects its callers to this function.
#include <pthread.h>

#include <condition_variable>
#include <mutex>

void wait_for_notification(std::condition_variable& condition, std::unique_lock<std::mutex>& lock) asm(
    "__wrap__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE");

void wait_for_notification(std::condition_variable& condition, std::unique_lock<std::mutex>& lock) {
  pthread_cond_wait(condition.native_handle(), lock.mutex()->native_handle());
}
