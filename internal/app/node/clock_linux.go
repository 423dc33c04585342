package node

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/clock"
)

// machineClock returns an uptime that outlasts the process and counts the time that the
// machine is suspended, or nil if the kernel does not show one.
func machineClock() clock.Machine {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, new(unix.Timespec)) != nil {
		return nil
	}
	return kernelClock{boot: strings.TrimSpace(string(boot))}
}

type kernelClock struct{ boot string }

func (kernelClock) Wall() int64 { return time.Now().UnixMicro() }

func (c kernelClock) Uptime() clock.Uptime {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) // It has worked once.
	return clock.Uptime{Boot: c.boot, Elapsed: time.Duration(elapsed.Nano())}
}

func (kernelClock) AwaitsNTP() bool {
	var state unix.Timex
	_, err := unix.Adjtimex(&state)
	return err == nil && state.Status&unix.STA_UNSYNC != 0
}
