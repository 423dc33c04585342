package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B261.
func TestBugAnEmptyTokenActsAsTheAdmin(t *testing.T) {
	file := filepath.Join(t.TempDir(), "token")
	expect := func(want string, args ...string) { // No token stands for a refusal.
		t.Helper()
		var f credentialFlags
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		f.add(flags)
		testkit.Check(t, flags.Parse(args))
		if got, err := f.load(tern.Credentials{Token: "admin"}); (err != nil) != (want == "") || err == nil && got.Token != want {
			t.Errorf("%q gives the token %q, and %v", args, got.Token, err)
		}
	}
	for content, want := range map[string]string{"": "", " \r\n": "", "reader\n": "reader"} {
		testkit.Check(t, os.WriteFile(file, []byte(content), 0o600))
		expect(want, "--token-file", file)
	}
	expect("", "--token-file", "")
	t.Setenv(tokenVariable, "")
	expect("")
	testkit.Check(t, os.Unsetenv(tokenVariable))
	expect("admin")
}

// B565.
func TestBugAByteOrderMarkIsTakenForPartOfASecret(t *testing.T) {
	file := filepath.Join(t.TempDir(), "secret")
	for _, content := range []string{"\ufeffab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00", "\xfe\xff\x00a\x00b", "ab"} {
		testkit.Check(t, os.WriteFile(file, []byte(content), 0o600))
		var f credentialFlags
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		f.add(flags)
		testkit.Check(t, flags.Parse([]string{"--token-file", file}))
		got, err := f.load(tern.Credentials{})
		testkit.Check(t, err)
		password, err := (&brokerLogin{username: "u", passwordFile: file}).password()
		testkit.Check(t, err)
		testkit.Equal(t, "the token and the password", got.Token+" "+password, "ab ab")
	}
}
