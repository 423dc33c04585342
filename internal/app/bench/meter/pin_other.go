//go:build !linux

package meter

import "errors"

// AllowedCores returns the cores that this process may run on, or nil if unknown.
func AllowedCores() []int { return nil }

// PinSelf confines this process to the given cores for the rest of its life.
func PinSelf([]int) error { return errors.New("only Linux can keep a process to chosen cores") }
