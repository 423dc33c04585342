package filter

import (
	"bytes"
	"context"
	"errors"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/terntables/tern/internal/base/charge"
)

// maxInstructions bounds the compiled patterns of one tree to a few megabytes.
// MaxBytes does not: `x{1000}` is a thousand instructions.
const maxInstructions = 100_000

// instructionBytes is about what an instruction takes, while it is compiled and in a match.
const instructionBytes = 400

const (
	// Parsing cannot be interrupted, so what is slow to parse is charged before it begins. A
	// Unicode class takes 0.1 ms. A range that ends above \xff takes 4 ms if case is ignored.
	unicodeClassInstructions = 200
	wideRangeInstructions    = 5000

	// A match keeps room for every capturing group at every instruction, so each
	// groupsPerCopy of them count as the pattern once more.
	groupsPerCopy = 16
	// A pattern of under onePassInstructions may get a copy of a class at each of them.
	// Each boundsPerInstruction in its widest class then count as one more.
	onePassInstructions, boundsPerInstruction = 1000, 32

	// maxUncheckedSteps bounds a match that does not look at its context. A step is one
	// instruction for one byte, and takes some nanoseconds.
	maxUncheckedSteps = 1 << 20
)

var (
	unicodeClass = regexp.MustCompile(`\\[pP]`)
	wideRange    = regexp.MustCompile(`-\\x\{0*[1-9a-fA-F][0-9a-fA-F]{2}`)
)

// matcher reports whether the whole of its subject matches a pattern. Once the
// context of its program has ended, its answers mean nothing.
type matcher func(subject []byte) bool

// compilePattern also returns the pattern's size, which may not exceed budget.
func compilePattern(ctx context.Context, pattern []byte, budget int) (matcher, int, error) {
	parsing := unicodeClassInstructions*len(unicodeClass.FindAll(pattern, -1)) + wideRangeInstructions*len(wideRange.FindAll(pattern, -1))
	if parsing > budget {
		return nil, 0, errors.New(`it has too many Unicode classes, or ranges that end above \xff: patterns match single bytes`)
	}
	account := charge.Of(ctx)
	if err := account.Add(int64(parsing+len(pattern)) * instructionBytes); err != nil {
		return nil, 0, err
	}
	expr := goSyntax(pattern)
	// Parsed on its own first, since `a)(b` would be sound between brackets.
	parsed, err := syntax.Parse(expr, syntax.Perl)
	if err != nil {
		return nil, 0, err
	}
	if respelt := foldOnlyASCII(expr); respelt != expr {
		expr = respelt
		if parsed, err = syntax.Parse(expr, syntax.Perl); err != nil {
			return nil, 0, err
		}
	}
	size := parsing + sizeOf(parsed)
	if size > budget {
		return nil, 0, errors.New("it is too large once its repeats are counted, and its groups other than (?:...)")
	}
	if literal, ok := asLiteral(parsed); ok {
		return func(subject []byte) bool { return bytes.Equal(subject, literal) }, size, nil
	}
	if err := account.Add(int64(size) * instructionBytes); err != nil {
		return nil, 0, err
	}
	re, err := regexp.Compile(`\A(?:` + expr + `)\z`)
	if err != nil {
		return nil, 0, err
	}
	return withGlob(parsed, interruptible(ctx, re, size)), size, nil
}

// interruptible matches with a pattern of some size, and gives up soon after ctx ends.
func interruptible(ctx context.Context, re *regexp.Regexp, size int) matcher {
	stride := max(1, maxUncheckedSteps/size)
	reader := new(subjectReader)
	return func(subject []byte) bool {
		if len(subject) <= stride && isASCII(subject) { // Other bytes would be taken for UTF-8.
			return ctx.Err() == nil && re.Match(subject)
		}
		*reader = subjectReader{ctx: ctx, subject: subject, stride: stride}
		matched := re.MatchReader(reader)
		reader.subject = nil
		return matched
	}
}

func isASCII(subject []byte) bool {
	for _, b := range subject {
		if b >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// subjectReader gives each byte NN as the code point U+00NN. It looks at its context
// once in every stride bytes, and fails if that has ended.
type subjectReader struct {
	ctx         context.Context
	subject     []byte
	stride      int
	at, checkAt int
}

func (r *subjectReader) ReadRune() (_ rune, size int, _ error) {
	if r.at == len(r.subject) {
		return 0, 0, io.EOF
	}
	if r.at == r.checkAt {
		if err := r.ctx.Err(); err != nil {
			return 0, 0, err
		}
		r.checkAt += r.stride
	}
	r.at++
	return rune(r.subject[r.at-1]), 1, nil
}

// anyByte stands for RE2's \C, which Go lacks. The empty quotation makes it an error within a class, as \C is.
const anyByte = `(?s:\Q\E.)`

// goSyntax spells each byte NN of a pattern as the code point U+00NN, as subjectReader does.
// It also replaces \C, and closes a last \Q, which would take what we append for text.
func goSyntax(pattern []byte) string {
	var expr strings.Builder
	quoted := false
	for len(pattern) > 0 {
		token := pattern[:1]
		if pattern[0] == '\\' && len(pattern) > 1 && (!quoted || pattern[1] == 'E') {
			token = pattern[:2]
			quoted = token[1] == 'Q'
		}
		if pattern = pattern[len(token):]; string(token) == `\C` {
			expr.WriteString(anyByte)
			continue
		}
		for _, b := range token {
			expr.WriteRune(rune(b))
		}
	}
	if quoted {
		expr.WriteString(`\E`)
	}
	return expr.String()
}

// sizeOf estimates, in instructions, the memory that re takes to compile and to match. It is positive.
func sizeOf(re *syntax.Regexp) int {
	n := instructions(re)
	return n*(1+re.MaxCap()/groupsPerCopy) + min(n, onePassInstructions)*(widestClass(re)/boundsPerInstruction)
}

// instructions estimates the size of re once compiled, and stops counting above maxInstructions.
// The parser's own limit on nested repeats does not reach into x{0}.
func instructions(re *syntax.Regexp) int {
	n := 1
	if re.Op == syntax.OpLiteral {
		n = max(1, len(re.Rune))
	}
	for _, sub := range re.Sub {
		n = min(n+instructions(sub), maxInstructions+1)
	}
	return min(n*max(1, re.Min, re.Max), maxInstructions+1)
}

// widestClass returns the most bounds that a class in re has, at two for each range.
func widestClass(re *syntax.Regexp) (bounds int) {
	if re.Op == syntax.OpCharClass {
		return len(re.Rune)
	}
	for _, sub := range re.Sub {
		bounds = max(bounds, widestClass(sub))
	}
	return bounds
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
