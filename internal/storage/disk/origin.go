package disk

import "strings"

// originSeparator goes between the two parts of an origin.
const originSeparator = "+"

// Origin joins when a file was made and the Device that it is on. Either may be "", for unknown.
// A copy of the file has another time, and a snapshot that is restored to a new volume has another device.
func Origin(birth, device string) string {
	return strings.TrimSuffix(birth+originSeparator+device, originSeparator)
}

// IsCopy reports whether a file that has one Origin cannot be the file that had another. A part that either lacks shows nothing.
func IsCopy(had, has string) bool {
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	birthThen, deviceThen, _ := strings.Cut(had, originSeparator)
	birthNow, deviceNow, _ := strings.Cut(has, originSeparator)
	return differ(birthThen, birthNow) || differ(deviceThen, deviceNow)
}
