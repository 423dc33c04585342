package load

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timerFD is the alarm of Linux. In an idle process Go's own timers are up to
// a millisecond late, since they rest on epoll's timeout, and that is longer than
// a whole scan should take. A timerfd ends the same epoll wait at the right moment.
type timerFD struct {
	fd     int
	file   *os.File // Owns fd.
	forget func() bool
}

func newAlarm(ctx context.Context) (alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making a timer: %w", err)
	}
	file := os.NewFile(uintptr(fd), "timer")
	return &timerFD{fd, file, context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) })}, nil
}

func (a *timerFD) sleep(d time.Duration) error {
	if err := unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil); err != nil {
		return fmt.Errorf("setting a timer: %w", err)
	}
	var expirations [8]byte
	_, err := a.file.Read(expirations[:])
	return err
}

func (a *timerFD) close() {
	a.forget()
	_ = a.file.Close()
}
