package scenario

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/app/bench/fleet"
)

// These keep simulated time within 64 bits.
const (
	MaxSeconds = 24 * 3600
	MaxRate    = 1_000_000_000
)

// Within returns an error unless the value of a flag is from low to high.
func Within[N int | int64 | float64](flag string, value, low, high N) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("--%s must be from %s to %s", flag, humanize.Commaf(float64(low)), humanize.Commaf(float64(high)))
}

// CheckDevices is Within for the size of a fleet, or of the table that holds it.
func CheckDevices(flag string, n int) error { return Within(flag, n, 1, fleet.MaxDevices) }

// CheckRate is Within for a rate that cannot be zero.
func CheckRate(flag string, perSecond float64) error { return Within(flag, perSecond, 1, MaxRate) }

// CheckSeconds is Within for the length of a phase that cannot be left out.
func CheckSeconds(flag string, seconds float64) error {
	return Within(flag, seconds, 0.001, MaxSeconds)
}

// OneOf returns an error unless the value of a flag is among the choices.
func OneOf[S ~string](flag string, value S, choices ...S) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("--%s must be one of %v, not %q", flag, choices, value)
}
