package filter

import (
	"bytes"
	"errors"
	"regexp"
	"strings"

	"rsc.io/binaryregexp"
	"rsc.io/binaryregexp/syntax"
)

// maxInstructions bounds the compiled patterns of one tree to a few megabytes.
// MaxBytes does not: `x{1000}` is a thousand instructions.
const maxInstructions = 100_000

// matcher reports whether the whole of its subject matches a pattern.
type matcher func(subject []byte) bool

// compilePattern also returns the pattern's size, which may not exceed budget.
func compilePattern(pattern []byte, budget int) (matcher, int, error) {
	expr := respell(pattern)
	// Parsed on its own first, since `a)(b` would be sound between brackets.
	parsed, err := syntax.Parse(expr, syntax.Perl)
	if err != nil {
		return nil, 0, err
	}
	size := instructions(parsed)
	if size > budget {
		return nil, 0, errors.New("it is too large once its repeats are counted")
	}
	if literal, ok := asLiteral(parsed); ok {
		return func(subject []byte) bool { return bytes.Equal(subject, literal) }, size, nil
	}
	re, err := binaryregexp.Compile(`\A(?:` + expr + `)\z`)
	if err != nil {
		return nil, 0, err
	}
	return re.Match, size, nil
}

// token finds the pieces of a pattern within which `\C` is not a wildcard, and
// `\C` itself: quoted text, a character class, or any other escape.
var token = regexp.MustCompile(`(?s)\\Q.*?(?:\\E|\z)|\[\^?\]?(?:\[:\^?[a-z]+:\]|\\.|[^\]])*\]|\\.`)

// respell turns RE2 in its Latin-1 mode into what binaryregexp reads. That takes
// the code point U+00NN for the byte NN, and lacks `\C`.
func respell(pattern []byte) string {
	runes := make([]rune, len(pattern))
	for i, b := range pattern {
		runes[i] = rune(b)
	}
	return token.ReplaceAllStringFunc(string(runes), func(piece string) string {
		switch {
		case piece == `\C`:
			return `(?s:.)`
		case strings.HasPrefix(piece, `\Q`) && !strings.HasSuffix(piece, `\E`):
			return piece + `\E`
		}
		return piece
	})
}

// instructions estimates the size of re once compiled. The parser has already
// refused nested repeats that multiply to over a thousand.
func instructions(re *syntax.Regexp) int {
	n := 1
	if re.Op == syntax.OpLiteral {
		n = len(re.Rune)
	}
	for _, sub := range re.Sub {
		n += instructions(sub)
	}
	return n * max(1, re.Min, re.Max)
}

// asLiteral returns the one subject that re matches, if it is plain text.
func asLiteral(re *syntax.Regexp) ([]byte, bool) {
	if re.Op != syntax.OpLiteral || re.Flags&syntax.FoldCase != 0 {
		return nil, false
	}
	literal := make([]byte, len(re.Rune))
	for i, r := range re.Rune {
		if r > 0xff {
			return nil, false
		}
		literal[i] = byte(r)
	}
	return literal, true
}

// rememberLast spares m a subject that repeats, as the names of columns do.
func rememberLast(m matcher) matcher {
	var last []byte
	matched := m(nil)
	return func(subject []byte) bool {
		if !bytes.Equal(subject, last) {
			last, matched = append(last[:0], subject...), m(subject)
		}
		return matched
	}
}
