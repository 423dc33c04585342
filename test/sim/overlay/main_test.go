package main

import (
	"strings"
	"testing"
)

func TestAReleaseThatTheEditsDoNotFitIsNamedWithTheRemedy(t *testing.T) {
	for remedy, env := range map[string]goEnv{
		"test/sim/overlay/edits.go": {GOROOT: t.TempDir(), GOVERSION: "go1.99", GOMODCACHE: "/mod"},
		"install it":                {GOROOT: "/mod/toolchain", GOVERSION: "go1.99", GOMODCACHE: "/mod"},
	} {
		if _, err := sources(env); err == nil || !strings.Contains(err.Error(), remedy) || !strings.Contains(err.Error(), "go1.99") {
			t.Errorf("with %+v, the error is: %v", env, err)
		}
	}
}
