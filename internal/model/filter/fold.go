package filter

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Over bytes, RE2's (?i) folds only ASCII letters. Go's would also take the code points that stand for
// the bytes from \x80 on for Latin-1 letters. Its parser folds as it goes, so the text has to be changed.

// The parts of a pattern that is known to be sound.
const (
	escapeSyntax = `\\(?:[pPx]\{[^}]*\}|[pP].|x..|[0-7]{1,3}|.)`
	memberSyntax = `(?:` + escapeSyntax + `|[^\]\\])`
	itemSyntax   = `\[:\^?[a-z]+:\]|\\[dswDSW]|\\[pP](?:\{[^}]*\}|.)|` + memberSyntax + `(?:-` + memberSyntax + `)?`
	classSyntax  = `\[\^?(?:\](?:-` + memberSyntax + `)?|` + itemSyntax + `)(?:` + itemSyntax + `)*\]`
)

var (
	mayFold   = regexp.MustCompile(`\(\?[msU]*i`)
	highRune  = regexp.MustCompile(`[^\x00-\x7f]`)
	foldToken = regexp.MustCompile(`(?s)\\Q.*?\\E|` + escapeSyntax + `|` + classSyntax + `|\((?:\?[-imsU]*[:)])?|\)|[^\x00-\x7f]`)
)

// foldOnlyASCII respells a sound result of goSyntax, so that Go ignores case where RE2 does.
func foldOnlyASCII(expr string) string {
	if !mayFold.MatchString(expr) {
		return expr
	}
	folding := []bool{false} // For each group that is open.
	return foldToken.ReplaceAllStringFunc(expr, func(token string) string {
		last := len(folding) - 1
		switch {
		case token == ")":
			folding = folding[:max(last, 1)]
		case token[0] == '(':
			now := folding[last]
			if on, off, _ := strings.Cut(token, "-"); strings.Contains(token, "i") {
				now = strings.Contains(on, "i") && !strings.Contains(off, "i")
			}
			if strings.HasSuffix(token, ")") {
				folding[last] = now
			} else {
				folding = append(folding, now)
			}
		case !folding[last]:
		case strings.HasPrefix(token, `\Q`):
			return highRune.ReplaceAllString(token, `\E(?-i:$0)\Q`)
		case token[0] >= utf8.RuneSelf:
			return "(?-i:" + token + ")"
		case token[0] == '[' || strings.Contains("pPx01234567", token[1:2]):
			return foldedClass(token)
		}
		return token
	})
}

// foldedClass lists the bytes that a class or an escape matches under (?i).
func foldedClass(token string) string {
	folded, err1 := syntax.Parse(token, syntax.Perl|syntax.FoldCase)
	exact, err2 := syntax.Parse(token, syntax.Perl)
	if err1 != nil || err2 != nil {
		return token
	}
	// The code point after the bytes matches nothing, and keeps the class from being empty.
	return "(?-i:[" + spellRanges(rangesOf(folded), 0, unicode.MaxASCII) + spellRanges(rangesOf(exact), utf8.RuneSelf, unicode.MaxLatin1) + `\x{100}])`
}

// rangesOf returns the pairs of bounds of an expression that matches one code point.
func rangesOf(re *syntax.Regexp) []rune {
	switch re.Op {
	case syntax.OpAnyChar:
		return []rune{0, unicode.MaxRune}
	case syntax.OpAnyCharNotNL:
		return []rune{0, '\n' - 1, '\n' + 1, unicode.MaxRune}
	case syntax.OpLiteral:
		first := re.Rune[0]
		bounds := []rune{first, first}
		for r := unicode.SimpleFold(first); r != first && re.Flags&syntax.FoldCase != 0; r = unicode.SimpleFold(r) {
			bounds = append(bounds, r, r)
		}
		return bounds
	default:
		return re.Rune
	}
}

// spellRanges writes the part of some ranges that lies from lo through hi, as within a class.
func spellRanges(bounds []rune, lo, hi rune) string {
	var text []byte
	for i := 0; i < len(bounds); i += 2 {
		if from, to := max(bounds[i], lo), min(bounds[i+1], hi); from <= to {
			text = fmt.Appendf(text, `\x%02x-\x%02x`, from, to)
		}
	}
	return string(text)
}
