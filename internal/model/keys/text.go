package keys

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Unescape reads text in which \xNN stands for a byte.
func Unescape(text string) ([]byte, error) { return AppendUnescaped(nil, []byte(text)) }

// AppendUnescaped is Unescape into a slice, which may be text[:0].
func AppendUnescaped(out, text []byte) ([]byte, error) {
	for {
		before, after, escaped := bytes.Cut(text, []byte(`\x`))
		if out = append(out, before...); !escaped {
			return out, nil
		}
		var b [1]byte
		digits := after[:min(2, len(after))]
		if n, _ := hex.Decode(b[:], digits); n != 1 {
			return nil, fmt.Errorf(`bad escape '\x%s': \x takes two hex digits, and a backslash itself is \x5c`, Escape(digits))
		}
		out, text = append(out, b[0]), after[2:]
	}
}

// Escape is the inverse of Unescape. It shows characters beyond ASCII only in
// what is text throughout: elsewhere they are an accident.
func Escape(raw []byte) string { return string(AppendEscaped(nil, raw, `\x`)) }

// AppendEscaped is Escape into a slice, with mark in place of \x.
func AppendEscaped(out, raw []byte, mark string) []byte {
	if !slices.ContainsFunc(raw, func(b byte) bool { return b < ' ' || b > '~' || b == '\\' }) {
		return append(out, raw...)
	}
	isText := IsText(raw)
	for len(raw) > 0 {
		r, size := rune(raw[0]), 1
		if isText {
			r, size = utf8.DecodeRune(raw)
		}
		shown := r >= ' ' && r <= '~' && r != '\\' || isText && r > '~' && IsShown(r)
		for _, b := range raw[:size] {
			if shown {
				out = append(out, b)
			} else {
				const digits = "0123456789abcdef"
				out = append(append(out, mark...), digits[b>>4], digits[b&15])
			}
		}
		raw = raw[size:]
	}
	return out
}

// IsText reports whether some bytes are text throughout.
func IsText(raw []byte) bool { return utf8.Valid(raw) && !bytes.ContainsFunc(raw, isBinary) }

// isBinary reports whether r is a control character that no text has. Colours in a log begin with ESC.
func isBinary(r rune) bool { return r < ' ' && !unicode.IsSpace(r) && r != '\x1b' }

// IsShown leaves out the characters that break a line or steer a terminal. Joiners and soft hyphens are parts of words.
func IsShown(r rune) bool {
	return unicode.IsGraphic(r) || unicode.Is(unicode.Join_Control, r) || r == '\u00ad'
}

// maxQuotedBytes is the length of the longest row key.
const maxQuotedBytes = 4 << 10

// Quote returns a key in quotation marks, for a message. What stands between them can be typed back in, and so can
// the whole, in a shell. Something that is too long to be a key is cut short, and followed by dots.
func Quote(raw []byte) string {
	if len(raw) > maxQuotedBytes {
		return Quote(raw[:64]) + "..."
	}
	return `"` + quoting.Replace(Escape(raw)) + `"`
}

var quoting = strings.NewReplacer(`"`, `\x22`, `'`, `\x27`, `$`, `\x24`, "`", `\x60`, `!`, `\x21`)

// Bare is Escape for text that is shown without quotation marks, perhaps in a column. It also
// escapes the spaces that could not be told from those around it.
func Bare(raw []byte) string {
	text := strings.ReplaceAll(Escape(raw), "  ", ` \x20`)
	if rest, found := strings.CutPrefix(text, " "); found {
		text = `\x20` + rest
	}
	if rest, found := strings.CutSuffix(text, " "); found {
		text = rest + `\x20`
	}
	return text
}
