//go:build !linux

package disk

// Volatile reports whether a folder goes with its container or at a reboot. Only Linux tells.
func Volatile(string) bool { return false }
