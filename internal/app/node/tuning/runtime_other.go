//go:build !linux

package tuning

import (
	"time"

	"github.com/terntables/tern/internal/base/workclass"
)

func preferHugePages(int64) {}

func setTimeSlice(time.Duration) {}

func lullMonitor() (working func()) { return func() {} }

// Cores returns nil, since the system does not say how busy they are.
func Cores() workclass.Machine { return nil }
