package filter

import (
	"bytes"
	"regexp/syntax"
)

// maxGlobBytes bounds the subjects that are searched for plain text, since that cannot be interrupted.
const maxGlobBytes = 4 << 10

// withGlob speeds up the matcher of a pattern that is only plain text between wildcards, such as `.*#alarm#.*`.
func withGlob(re *syntax.Regexp, m matcher) matcher {
	parts := re.Sub
	if re.Op != syntax.OpConcat {
		parts = []*syntax.Regexp{re}
	}
	texts := [][]byte{nil} // A wildcard lies between each two.
	for _, part := range parts {
		if text, ok := asLiteral(part); ok {
			texts[len(texts)-1] = append(texts[len(texts)-1], text...)
		} else if part.Op == syntax.OpStar && (part.Sub[0].Op == syntax.OpAnyChar || part.Sub[0].Op == syntax.OpAnyCharNotNL) {
			texts = append(texts, nil)
		} else {
			return m
		}
	}
	if len(texts) == 1 {
		return m
	}
	return func(subject []byte) bool {
		if len(subject) > maxGlobBytes || bytes.IndexByte(subject, '\n') >= 0 {
			return m(subject)
		}
		rest, found := bytes.CutPrefix(subject, texts[0])
		for i := 1; found && i < len(texts)-1; i++ {
			_, rest, found = bytes.Cut(rest, texts[i])
		}
		return found && bytes.HasSuffix(rest, texts[len(texts)-1])
	}
}
