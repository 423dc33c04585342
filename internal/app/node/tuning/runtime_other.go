//go:build !linux

package tuning

import "time"

func preferHugePages(int64) {}

func setTimeSlice(time.Duration) {}

func lullMonitor() {}
