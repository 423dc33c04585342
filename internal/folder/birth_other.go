//go:build !linux

package folder

func birth(string) string { return "" }
