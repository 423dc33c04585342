package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEscapes(t *testing.T) {
	for text, raw := range map[string]string{
		``: "", `plain text`: "plain text", `a\x00\xffb`: "a\x00\xffb", `żółw`: "żółw",
		`\x00\xc5\xbc`: "\x00ż", `\x5cx41`: `\x41`, `tab\x09`: "tab\t",
	} {
		if got, err := unescape(text); err != nil || string(got) != raw {
			t.Errorf("unescape(%s) = %q, %v; want %q", text, got, err, raw)
		}
		if got := escape([]byte(raw)); got != text {
			t.Errorf("escape(%q) = %s, want %s", raw, got, text)
		}
	}
	if got, err := unescape(`C:\dir\xAB`); err != nil || string(got) != "C:\\dir\xab" {
		t.Errorf("a backslash that begins no escape gave %q, %v", got, err)
	}
	for _, text := range []string{`\x`, `\x4`, `\xzz`, `a\x41\x`} {
		if got, err := unescape(text); err == nil {
			t.Errorf("unescape(%s) = %q, want an error", text, got)
		}
	}
}

func FuzzWhatIsPrintedCanBeTyped(f *testing.F) {
	f.Add([]byte("a\\x41\x00ż\xff"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if got, err := unescape(escape(raw)); err != nil || !bytes.Equal(got, raw) {
			t.Errorf("%q came back as %q, %v", raw, got, err)
		}
	})
}

func TestRulesAreWrittenAsTheyAreRead(t *testing.T) {
	for _, rule := range []string{
		"never", "versions=3", "age=30d", "age=1h30m0s", "versions=1 or age=2d or age=5s",
		"(versions=2 and age=1d) or versions=9", "age=1d and (versions=1 or (versions=2 and age=3d))",
	} {
		if f, err := parseFamily("f:" + rule); err != nil || f.Name != "f" || formatRule(f.Rule) != rule {
			t.Errorf("%s came back as %s, %v", rule, formatRule(f.Rule), err)
		}
	}
	if f, _ := parseFamily("f:versions=1 or age=1d"); len(f.Rule.Union) != 2 {
		t.Errorf(`"or" gave %+v, want a union`, f.Rule)
	}
	for _, rule := range []string{
		"", "versions=0", "versions", "age=3", "age=-1d", "age=999999999d", "size=1", "(versions=1", "versions=1)",
		"versions=1 age=1d", "versions=1 or", "versions=1 or age=1d and age=2d",
	} {
		if f, err := parseFamily("f:" + rule); err == nil {
			t.Errorf("%q was read as %+v, want an error", rule, f.Rule)
		}
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if !cmd.HasSubCommands() && (cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath())) {
			t.Errorf("'%s --help' lacks a summary or an example", cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRoot())
}
