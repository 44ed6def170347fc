// Package secret reads the files of keys and tokens, and keeps such values out of error messages.
package secret

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"syscall"
)

const maxFileSize = 1 << 20

// pattern matches a private key in hex or PEM, an operator token, and a URL with user information, a path or a query.
var pattern = regexp.MustCompile(`(0[xX])?[[:xdigit:]]{56,}|(?s:-----BEGIN.*PRIVATE KEY.*)|\b[A-Z2-7]{26}\b|(https?|wss?)://[^\s,/?@]*[/?@][^\s,]+`)

// IsPossiblySecret reports whether text has a part in the form of a private key, an operator token or a URL with an API key.
func IsPossiblySecret(text string) bool { return pattern.MatchString(text) }

// Redact removes from message each part of the user's inputs that is possibly secret.
func Redact(message string, inputs ...string) string {
	for _, input := range inputs {
		for _, value := range pattern.FindAllString(input, -1) {
			quoted := fmt.Sprintf("%q", value)
			message = strings.NewReplacer(value, "[redacted]", quoted[1:len(quoted)-1], "[redacted]").Replace(message)
		}
	}
	return message
}

// ReadFile returns the content of a file that no other user can access. Its errors omit a path that is itself a secret.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil && IsPossiblySecret(path) {
		return nil, fmt.Errorf("expected the path of a file, but the value looks like the secret itself: %w", errors.Unwrap(err))
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() && !isPrivate(info.Mode().Perm(), info.Sys().(*syscall.Stat_t).Uid) {
		return nil, fmt.Errorf("%s has mode %04o, so other users can access it: run chmod 600 on it", path, info.Mode().Perm())
	}
	return io.ReadAll(io.LimitReader(file, maxFileSize))
}

// isPrivate also accepts root's files of mode 0440. That is the mode of a systemd credential, whose access control
// list admits only the service.
func isPrivate(mode fs.FileMode, ownerID uint32) bool {
	return mode&0o077 == 0 || (mode == 0o440 && ownerID == 0)
}
