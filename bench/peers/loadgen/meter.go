package main

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type waits struct {
	sync.Mutex
	all []time.Duration
}

func (w *waits) since(t time.Time) {
	d := time.Since(t)
	w.Lock()
	w.all = append(w.all, d)
	w.Unlock()
}

func (w *waits) at(q float64) float64 {
	if len(w.all) == 0 {
		return 0
	}
	slices.Sort(w.all)
	return round(w.all[int(q*float64(len(w.all)-1))].Seconds() * 1000)
}

func (w *waits) report() object {
	return object{"count": len(w.all), "p50": w.at(.5), "p99": w.at(.99), "max": w.at(1)}
}

// newAlarm gives a sleep that is not rounded up to a millisecond, as time.Sleep can be.
func newAlarm() func(time.Time) {
	fd := must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))
	file := os.NewFile(uintptr(fd), "alarm")
	return func(due time.Time) {
		if d := time.Until(due); d > 0 {
			check(unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil))
			must(file.Read(make([]byte, 8)))
		}
	}
}

// proc sums, over the store's processes, the number after a label in one of their files.
func proc(file, label string) (sum float64) {
	for _, pid := range strings.Fields(*pids) {
		words := strings.Fields(string(must(os.ReadFile("/proc/" + pid + "/" + file))))
		sum += must(strconv.ParseFloat(words[slices.Index(words, label)+1], 64))
	}
	return
}

type mark struct {
	at             time.Time
	server, client float64 // CPU seconds.
}

func now() mark {
	m := mark{at: time.Now()}
	for _, pid := range strings.Fields(*pids) {
		var ts unix.Timespec
		check(unix.ClockGettime(int32(^must(strconv.Atoi(pid))<<3|2), &ts)) // That process's CPU clock.
		m.server += float64(ts.Nano()) / 1e9
	}
	var u syscall.Rusage
	check(syscall.Getrusage(0, &u))
	m.client = float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
	return m
}
