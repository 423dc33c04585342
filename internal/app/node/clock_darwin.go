package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/clock"
)

// machineClock returns an uptime that outlasts the process and counts the time that the
// machine sleeps, or nil if the kernel does not show one.
func machineClock() clock.Machine {
	boot, err := unix.Sysctl("kern.bootsessionuuid")
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, new(unix.Timespec)) != nil {
		return nil
	}
	return kernelClock{boot: boot}
}

type kernelClock struct{ boot string }

func (kernelClock) Wall() int64 { return time.Now().UnixMicro() }

func (c kernelClock) Uptime() clock.Uptime {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &elapsed) // It has worked once.
	return clock.Uptime{Boot: c.boot, Elapsed: time.Duration(elapsed.Nano())}
}

func (kernelClock) AwaitsNTP() bool { return false }
