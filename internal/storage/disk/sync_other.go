//go:build !linux

package disk

func (f file) WriteBack(_, _ int64) error { return nil }
