package keys

import (
	"bytes"
	"strings"
	"testing"
)

func TestEscapes(t *testing.T) {
	for text, raw := range map[string]string{
		``: "", `plain text`: "plain text", `a\x00\xffb`: "a\x00\xffb", `żółw`: "żółw",
		`\x00\xc5\xbc`: "\x00ż", `\x5cx41`: `\x41`, `tab\x09`: "tab\t",
	} {
		if got, err := Unescape(text); err != nil || string(got) != raw {
			t.Errorf("Unescape(%s) = %q, %v; want %q", text, got, err, raw)
		}
		if got := Escape([]byte(raw)); got != text {
			t.Errorf("Escape(%q) = %s, want %s", raw, got, text)
		}
	}
	if got, err := Unescape(`C:\dir\xAB`); err != nil || string(got) != "C:\\dir\xab" {
		t.Errorf("a backslash that begins no escape gave %q, %v", got, err)
	}
	for _, text := range []string{`\x`, `\x4`, `\xzz`, `a\x41\x`} {
		if got, err := Unescape(text); err == nil {
			t.Errorf("Unescape(%s) = %q, want an error", text, got)
		}
	}
}

func FuzzWhatIsPrintedCanBeTyped(f *testing.F) {
	f.Add([]byte("a\\x41\x00ż\xff"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if got, err := Unescape(Escape(raw)); err != nil || !bytes.Equal(got, raw) {
			t.Errorf("%q came back as %q, %v", raw, got, err)
		}
	})
}

func TestKeysInMessagesAndColumnsCanBeTyped(t *testing.T) {
	for b := range 256 {
		for _, raw := range [][]byte{{byte(b)}, {0, byte(b)}, {' ', byte(b), ' ', ' ', ' '}, bytes.Repeat([]byte{byte(b)}, maxQuotedBytes)} {
			quoted, bare := Quote(raw), Bare(raw)
			inner := quoted[1 : len(quoted)-1]
			if got, err := Unescape(inner); err != nil || !bytes.Equal(got, raw) || strings.ContainsAny(inner, "\"'$`!\n") {
				t.Fatalf("%.20q is quoted as %.40s", raw, quoted)
			}
			if got, err := Unescape(strings.TrimSpace(bare)); err != nil || !bytes.Equal(got, raw) || strings.Contains(bare, "  ") {
				t.Fatalf("%.20q is shown as %.40s", raw, bare)
			}
		}
	}
	if got := (Range{Start: []byte("\x00\x05"), End: []byte("\x00\n")}).String(); got != `["\x00\x05", "\x00\x0a")` {
		t.Errorf("a range is shown as %s", got)
	}
}
