//go:build !linux

package disk

func disableReadAhead(int) {}
