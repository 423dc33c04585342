package errs

import (
	"reflect"
	"strings"
)

// maxTextBytes bounds a message, and each text that is formatted into it. A row key fits, even if all of it is escaped.
const maxTextBytes = 64 << 10

// shorten leaves out the middle of a long message, since its end says what to do.
func shorten(message string) string {
	const gap, kept = " ... ", maxTextBytes/2 - 8
	if len(message) <= maxTextBytes {
		return message
	}
	return strings.ToValidUTF8(message[:kept]+gap+message[len(message)-kept:], "?")
}

// shortenAll cuts the long texts among the arguments of a format, which %q would make four times as long.
func shortenAll(args []any) {
	for i, arg := range args {
		v := reflect.ValueOf(arg)
		isText := v.Kind() == reflect.String || v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8
		if isText && v.Len() > maxTextBytes {
			args[i] = v.Slice(0, maxTextBytes).Interface()
		}
	}
}
