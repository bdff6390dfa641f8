//! Files on Windows, where an access list makes them private. Each gets its list as it is made, so
//! nobody else can open it first.

#![expect(unsafe_code, reason = "the standard library takes no access lists")]

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::FromRawHandle;
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{
    ERROR_CRC, ERROR_DISK_CORRUPT, ERROR_FILE_CORRUPT, ERROR_IO_DEVICE, ERROR_READ_FAULT,
    ERROR_SECTOR_NOT_FOUND, GENERIC_READ, GENERIC_WRITE, HANDLE, INVALID_HANDLE_VALUE, LocalFree,
};
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetTokenInformation, PROTECTED_DACL_SECURITY_INFORMATION,
    SECURITY_ATTRIBUTES, SetFileSecurityW, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    CREATE_NEW, CreateDirectoryW, CreateFileW, FILE_ATTRIBUTE_NORMAL, FILE_FLAG_BACKUP_SEMANTICS,
    FILE_SHARE_DELETE, FILE_SHARE_READ, FILE_SHARE_WRITE, OPEN_ALWAYS,
};

use super::FileId;

/// A folder cannot be locked, so this file in it is.
const LOCK: &str = "lock";

pub(super) fn make_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() || path.as_os_str().is_empty() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), make_folder)?;
    // SAFETY: the name ends in a zero, and the list outlives the call.
    let made = with_own_list(path, |name, list| check(unsafe { CreateDirectoryW(name, list) }));
    made.or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })
}

/// Makes a file that only its owner can open. It fails if the name is taken.
pub fn create_new(path: &Path) -> io::Result<File> {
    create(path, CREATE_NEW)
}

/// Opens a file to write it, and keeps what it holds. A missing one is made private.
pub fn open_or_create(path: &Path) -> io::Result<File> {
    create(path, OPEN_ALWAYS)
}

/// Shuts everybody but its owner out of the open `file`, which has this path.
pub fn make_private(_file: &File, path: &Path) -> io::Result<()> {
    let parts = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
    // SAFETY: the name ends in a zero, and the list outlives the call.
    with_own_list(path, |name, list| unsafe {
        check(SetFileSecurityW(name, parts, list.lpSecurityDescriptor))
    })
}

/// Opens a file or a folder so that it can be synced, which takes the right to write.
pub fn open_to_sync(path: &Path) -> io::Result<File> {
    File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

/// Opens what stands for a folder in a lock. It cannot be deleted or renamed while it is open.
pub fn open_to_lock(folder: &Path) -> io::Result<File> {
    let mut options = fs::OpenOptions::new();
    options.write(true).create(true).truncate(false).share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE);
    options.open(folder.join(LOCK))
}

/// Writes all of `bytes`, and extends the file as needed.
pub fn write_at(mut file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    file.seek(SeekFrom::Start(offset))?;
    file.write_all(bytes)
}

/// Which file is open.
pub fn id_of(file: &File) -> io::Result<FileId> {
    let found = winapi_util::file::information(file)?;
    Ok(FileId { volume: found.volume_serial_number(), number: found.file_index() })
}

/// Which file has this name.
pub fn id_at(path: &Path) -> io::Result<FileId> {
    id_of(&File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?)
}

pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    const CODES: [u32; 6] = [
        ERROR_CRC,
        ERROR_DISK_CORRUPT,
        ERROR_FILE_CORRUPT,
        ERROR_IO_DEVICE,
        ERROR_READ_FAULT,
        ERROR_SECTOR_NOT_FOUND,
    ];
    error.raw_os_error().is_some_and(|code| CODES.contains(&(code as u32)))
}

fn create(path: &Path, disposition: u32) -> io::Result<File> {
    let (access, sharing) =
        (GENERIC_READ | GENERIC_WRITE, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE);
    // SAFETY: the name ends in a zero, the list outlives the call, and nothing else has the handle.
    with_own_list(path, |name, list| unsafe {
        let plain = FILE_ATTRIBUTE_NORMAL;
        match CreateFileW(name, access, sharing, list, disposition, plain, null_mut()) {
            INVALID_HANDLE_VALUE => Err(io::Error::last_os_error()),
            handle => Ok(File::from_raw_handle(handle)),
        }
    })
}

/// Gives `call` the name of `path`, and a list that admits only this user and the system. It takes
/// nothing from the folder above, and passes itself on to all below.
fn with_own_list<T>(
    path: &Path,
    call: impl FnOnce(*const u16, &SECURITY_ATTRIBUTES) -> io::Result<T>,
) -> io::Result<T> {
    let mut name = Vec::from_iter(std::path::absolute(path)?.as_os_str().encode_wide());
    if name.contains(&0) {
        return Err(ErrorKind::InvalidFilename.into());
    } else if name.len() >= 248 && name[1] == u16::from(b':') {
        // Only this form may be longer than 259 letters.
        name.splice(..0, r"\\?\".encode_utf16());
    }
    name.push(0);
    let text = format!("O:{0}D:P(A;OICI;FA;;;{0})(A;OICI;FA;;;SY)\0", user()?);
    let (text, mut descriptor) = (Vec::from_iter(text.encode_utf16()), null_mut());
    // SAFETY: the text ends in a zero. The descriptor is freed once, after its last use.
    unsafe {
        check(ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor,
            null_mut(),
        ))?;
        let list = SECURITY_ATTRIBUTES {
            nLength: size_of::<SECURITY_ATTRIBUTES>() as u32,
            lpSecurityDescriptor: descriptor,
            bInheritHandle: 0,
        };
        let result = call(name.as_ptr(), &list);
        LocalFree(descriptor);
        result
    }
}

/// The number of the user whose process this is, as text.
fn user() -> io::Result<String> {
    const OWN_TOKEN: HANDLE = -4_isize as HANDLE;
    let (mut found, mut length, mut text) = ([0_u64; 16], 0, null_mut());
    // SAFETY: there is room for the longest number, and the system's text is freed once it is copied.
    unsafe {
        let (room, size) = (found.as_mut_ptr().cast(), size_of_val(&found) as u32);
        check(GetTokenInformation(OWN_TOKEN, TokenUser, room, size, &mut length))?;
        check(ConvertSidToStringSidA((*room.cast::<TOKEN_USER>()).User.Sid, &mut text))?;
        let copy = CStr::from_ptr(text.cast()).to_string_lossy().into_owned();
        LocalFree(text.cast());
        Ok(copy)
    }
}

fn check(succeeded: i32) -> io::Result<()> {
    if succeeded == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
