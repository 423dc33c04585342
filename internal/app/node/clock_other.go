//go:build !linux && !darwin

package node

import "github.com/terntables/tern/internal/base/clock"

// machineClock returns nil, so every restart of the masters counts as an outage of unknown length.
func machineClock() clock.Machine { return nil }
