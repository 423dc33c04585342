package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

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

// commands returns cmd and all below it.
func commands(cmd *cobra.Command) []*cobra.Command {
	all := []*cobra.Command{cmd}
	for _, sub := range cmd.Commands() {
		all = append(all, commands(sub)...)
	}
	return all
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for _, cmd := range commands(newRoot()) {
		if !cmd.HasSubCommands() && (cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath())) {
			t.Errorf("'%s --help' lacks a summary or an example", cmd.CommandPath())
		}
	}
}

// A command runs to the end of its line, or of its quotation.
var (
	shownCommand = regexp.MustCompile("(?m)(?:^ *|`|\\$ |\\./|\\./cmd/)tern ([a-z][^`\n|;]*)")
	shownFlag    = regexp.MustCompile(`[ \[]--([a-z][a-z-]*)`)
)

func TestTheCommandsThatAreShownExist(t *testing.T) {
	root, texts := newRoot(), map[string]string{}
	root.InitDefaultCompletionCmd()
	for _, pattern := range []string{"../../../*.md", "../../../docs/*.md", "../../../docs/*/*.md", "../../../examples/*.md", "../../../bench/*.md"} {
		pages, _ := filepath.Glob(pattern)
		for _, page := range pages {
			text, err := os.ReadFile(page)
			if err != nil {
				t.Fatal(err)
			}
			texts[page] = string(text)
		}
	}
	for _, cmd := range commands(root) {
		texts[cmd.CommandPath()+" --help"] = cmd.Example
	}
	for where, text := range texts {
		for _, shown := range shownCommand.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", ""), -1) {
			line, _, _ := strings.Cut(shown[1], " # ")
			cmd, rest, err := root.Find(strings.Fields(line))
			if err != nil || cmd.HasSubCommands() && len(rest) > 0 && rest[0] != strings.ToUpper(rest[0]) {
				t.Errorf("%s shows 'tern %s', and there is no such command", where, line)
				continue
			}
			for _, flag := range shownFlag.FindAllStringSubmatch(line, -1) {
				if cmd.InitDefaultHelpFlag(); cmd.Flag(flag[1]) == nil {
					t.Errorf("%s shows 'tern %s', and there is no --%s", where, line, flag[1])
				}
			}
		}
	}
}
